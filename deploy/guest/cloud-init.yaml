#cloud-config
# Prepares a Debian or Ubuntu guest for ovgate. Replace 198.19.240.0/20 with the provider's ingress
# range, and keep the parts that the guest needs. docs/guests.md explains each.
packages: [nftables, fail2ban, postgresql]

# This runs at every boot, before a VPN starts, and keeps the replies to gateways out of the VPN.
bootcmd:
  - ip route replace $(ip -4 route show default | sed -n '1s|^default|198.19.240.0/20|p')
  - ip rule add to 198.19.240.0/20 lookup main priority 100

write_files:
  - path: /etc/nftables.conf
    defer: true
    content: |
      table inet filter
      delete table inet filter
      table inet filter {
        chain input {
          type filter hook input priority filter; policy drop;
          ct state established,related accept
          iif lo accept
          meta l4proto { icmp, ipv6-icmp } accept
          ip saddr 198.19.240.0/20 tcp dport { 22, 5432 } accept
        }
      }
  - path: /etc/fail2ban/jail.d/ovgate.local
    content: |
      [DEFAULT]
      ignoreip = 127.0.0.1/8 ::1 198.19.240.0/20

runcmd:
  - systemctl enable nftables
  - systemctl restart nftables
  - |
    for directory in /etc/postgresql/*/main; do
      echo "listen_addresses = '*'" > "$directory/conf.d/ovgate.conf"
      echo "host all all 198.19.240.0/20 scram-sha-256" >> "$directory/pg_hba.conf"
    done
  - systemctl restart postgresql
