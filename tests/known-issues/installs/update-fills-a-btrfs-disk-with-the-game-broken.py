"""On Btrfs, an update that was found to fit takes the old game apart, and then fills the disk.

Btrfs gives an extent's room back only once no byte of it is in use, so holes in a file free less than their length.

1. Install 1.0, which has a pack of 400 MiB, on Btrfs. In 1.1, a small asset changes in every third MiB of that pack.
2. Leave one and a half times the room that the plan names. Update, twice if need be.

Expected: the update ends well (G11, M12), or it is refused with the old build unchanged (G10).
With CONTROL=1 the disk is an ext4.
"""

from harness import CONTROL, MB, bug, fine, noise
from harness.cases.installs import amount, btrfs, ext4, free, get, leave, must_get, publish, start
from harness.folders import differences

pack = bytearray(noise("pack", 400 * MB))
old = {"game.bin": b"1.0", "data/main.pak": bytes(pack)}
for at in range(MB // 2, len(pack), 3 * MB):
    pack[at : at + 2000] = noise(at, 2000)
new = {"game.bin": b"1.1", "data/main.pak": bytes(pack)}

lab = start()
publish(lab, "kestrel-1.0", old)
publish(lab, "kestrel-1.1", new)
ext4("1G") if CONTROL else btrfs()
must_get("kestrel-1.0", "disk/game", "--unicast-only")
room = amount("need about {}", must_get("kestrel-1.1", "disk/game", "--dry-run"))
leave(room * 3 // 2)
had = free()
for _ in range(2):
    code, text = get("kestrel-1.1", "disk/game", "--unicast-only")
    if code == 0 and not differences("disk/game", new):
        fine("it was updated")
    if not (lost := differences("disk/game", old)):
        fine("it was refused with the old build whole")
get("kestrel-1.0", "disk/game", "--unicast-only")
bug(f"the plan named {room} bytes and {had} were free, but the game now lacks {lost}: {text.strip().splitlines()[-1]}")
