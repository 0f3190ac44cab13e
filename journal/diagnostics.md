# Showing a user which leg is slow

**Problem.** A user with a slow shell could see nothing, and `status` called every migration a problem. The options were compared by reasoning.

**`ping`** could open a session and describe it. That needs an open port, and fills the guest's logs. It could also be a frame on the client port, which would be one more way in. Instead the client times a plaintext verdict query, and a control node asks the gateway for one probe on the data path. That probe has position 0, so it changes no window, and its loss does not make the path silent.

**Migrations** could be stored with the VM, at one more write for each of 20,000 migrations a minute. On a route, they would end with the VM's last session, which is when users ask. Each loop has a ring of 4,096 instead, and a listing merges the loops' views by epoch. Only gateways know the stall, so a migration without sessions is not listed.

**Rates** come from two listings, half a second apart. A moving average would cost each packet some work for a figure that is seldom read.

**A booting VM** needs its own flag. `--connect-timeout` could have covered a refused port, but then every script that sets it would wait where it used to fail at once.
