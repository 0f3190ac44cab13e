<domain type="qemu">
  <name>instance-1</name>
  <uuid>$UUID</uuid>
  <memory unit="MiB">160</memory>
  <vcpu cpuset="$CPUS">1</vcpu>
  <os>
    <type arch="x86_64" machine="pc">hvm</type>
    <kernel>$KERNEL</kernel>
    <initrd>$INITRAMFS</initrd>
    <cmdline>quiet no_timer_check cryptomgr.notests</cmdline>
  </os>
  <features><acpi/></features>
  <devices>
    <controller type="usb" model="none"/>
    <memballoon model="none"/>
    $INTERFACE
  </devices>
</domain>
