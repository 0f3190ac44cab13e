#!/bin/bash
# FILE includes the block of config-ssh, and then defines an alias with HostName web.ovgate. `ssh -F FILE` needs a proxy for it.
# CONTROL=1 puts the block into FILE itself.
if [ -z "$HAS_NAMESPACE" ]; then HAS_NAMESPACE=1 exec unshare --net --mount bash "$0"; fi
source "$(dirname "$0")/lib.sh"
use_private_home
main_file=$work_directory/ssh_config block_file=$work_directory/included_config
printf '%s\n' "Include $block_file" 'Host alias' '    HostName web.ovgate' > "$main_file"
[ "$CONTROL" = 1 ] && block_file=$main_file
ovgate config-ssh --ssh-config "$block_file" || fail_setup config-ssh
has_proxy() { ssh -G -F "$main_file" "$1" | grep '^proxycommand .*ovgate'; }
has_proxy web.ovgate || fail_setup "web.ovgate has no ProxyCommand"
has_proxy alias || { echo "BUG: the alias of web.ovgate has no ProxyCommand"; exit 1; }
echo "OK: the alias has the block's ProxyCommand"
