#!/bin/bash
# If the path of ovgate needs a double quote, as on Windows, the block has "Match final". CONTROL=1 uses a plain path.
source "$(dirname "$0")/lib.sh"
program=$work_directory/ov\"gate config_file=$work_directory/ssh_config
[ "$CONTROL" = 1 ] && program=$work_directory/ovgate
ln -s "$(command -v ovgate)" "$program"
printf '%s\n' 'Host bastion' '    HostName bastion.corp.example' 'Host *.corp.example' '    ForwardAgent yes' > "$config_file"
forwards_agent() { ssh -G -T -F "$config_file" bastion | grep -qx 'forwardagent yes'; }
forwards_agent && fail_setup "bastion has ForwardAgent without the block"
"$program" config-ssh --ssh-config "$config_file" || fail_setup config-ssh
forwards_agent && { echo "BUG: the block gave another host ForwardAgent"; exit 1; }
echo "OK: the other host has its own settings"
