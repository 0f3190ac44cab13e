# A guest's last bytes were lost on a persistent TAP device

**Found by** the independent test of the fix in [frozen-agent-and-reused-tap-device.md](frozen-agent-and-reused-tap-device.md).

**Symptom.** A guest sent its last bytes and QEMU exited before the agent had read them. The client never got them.

**Cause.** The frames in the agent's queue might have come from the next guest of a persistent device, so all were dropped after the exit.

**Fix.** The kernel counts how often a device has gained a carrier, which a TAP device does whenever it is opened. If that count is unchanged and no other process has the device open, the frames are the guest's.

**What remains.** They are still dropped if another process has opened the device before the agent reads them, or keeps a descriptor of it. Nothing tells the two guests' frames apart then: a TAP queue has no timestamps, and the next guest chooses every byte of its frames, addresses included. Accepting them would let another tenant write into a session. The dropped bytes were never acknowledged to the guest.

**Cost.** One netlink request for each device when it is connected, and for each batch after the exit.

**Test.** `TestLastBytesOnAPersistentDevice` in `test/qemu`.

**Later.** The rule in [tap-devices.md](../tap-devices.md) replaced this entry's remaining case and its reproduction.
