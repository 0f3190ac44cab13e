#!/bin/bash
# ssh runs the block's "Match exec" through SHELL for every host. CONTROL=1 names a shell that exists.
source "$(dirname "$0")/lib.sh"
login_shell=/nonexistent
[ "$CONTROL" = 1 ] && login_shell=/bin/sh
ovgate config-ssh --ssh-config "$work_directory/ssh_config" || fail_setup config-ssh
message=$(SHELL=$login_shell ssh -G -T -F "$work_directory/ssh_config" unrelated.example 2>&1 > /dev/null) || { echo "BUG: $message"; exit 1; }
echo "OK: ssh has read its configuration"
