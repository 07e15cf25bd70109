"""What can happen to the disk under a process's state directory."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess

from .commands import shell
from .record import wait_until

EXT4_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = 2
SECONDS_TO_LET_GO = 10
# A frontier takes no new URLs with less than 512 MiB free.
DISK_SIZE = "1G"


def damage_file(file, how, draw):
    """Damages an open file in place. Returns whether it had any content."""
    if not (size := os.fstat(file.fileno()).st_size):
        return False
    if how == "cut":
        file.truncate(draw.randrange(size))
    elif how == "zero":
        place = draw.randrange(size)
        os.pwrite(file.fileno(), bytes(min(4096, size - place)), place)
    else:
        for place in draw.sample(range(size), min(size, draw.choice([1, 20]))):
            for byte in os.pread(file.fileno(), 1, place):
                os.pwrite(file.fileno(), bytes([byte ^ 1 << draw.randrange(8)]), place)
    return True


class Disk:
    """A plain directory. Its content may be replaced only while its process is down."""

    def __init__(self, root):
        self.root = root
        self.state = root / "state"
        self._copy = root.with_name(root.name + ".old")
        root.mkdir(parents=True, exist_ok=True)

    def keep_copy(self):
        shutil.rmtree(self._copy, ignore_errors=True)
        self.state.mkdir(mode=0o700, exist_ok=True)
        shutil.copytree(self.state, self._copy)

    def make_empty(self, draw=None):
        shutil.rmtree(self.state, ignore_errors=True)

    def make_old(self, draw=None):
        self.make_empty()
        shutil.copytree(self._copy, self.state)
        self._sync()

    def make_corrupt(self, draw):
        """Flips bits in, cuts short or zeroes about half of all files, whatever they are for."""
        for path in self._files(self.state):
            if draw.random() < 0.5:
                content = bytearray(path.read_bytes())
                used = len(content.rstrip(b"\0")) or len(content)
                place = draw.randrange(used)
                how = draw.choice(["flip", "flip", "cut", "zero"])
                if how == "flip":
                    content[place] ^= 1 << draw.randrange(8)
                elif how == "cut":
                    del content[place:]
                else:
                    content[place:used] = bytes(used - place)
                path.write_bytes(content)
        self._sync()

    def make_rotten(self, draw=None):
        """Flips a bit in every 16 bytes of every checkpoint file, and leaves the rest alone."""
        for path in self._files(self.state / "checkpoint-files"):
            content = bytearray(path.read_bytes())
            content[::16] = bytes(byte ^ 4 for byte in content[::16])
            path.write_bytes(content)
        self._sync()

    def fill(self):
        """Takes whatever space is free. Only for a file system that holds nothing else."""
        with open(self.root / "filler", "ab", buffering=0) as filler:
            for size in (1 << 28, 1 << 24, 1 << 20, 1 << 16, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)

    def free(self):
        (self.root / "filler").unlink(missing_ok=True)
        # Otherwise a power loss would bring the filler back.
        self._sync()

    def _sync(self):
        shell("sync", "--file-system", self.root)

    @staticmethod
    def _files(directory):
        return sorted(
            path for path in directory.rglob("*") if path.is_file() and path.stat().st_size
        )


class SharedDisk(Disk):
    """A directory among other people's files, which are not worth waiting for."""

    def _sync(self):
        pass


class OwnDisk(Disk):
    """A file system of its own, in a file, so that it can fill up, hang and lose power."""

    def __init__(self, root, size=DISK_SIZE):
        super().__init__(root)
        self._image = root.with_name(root.name + ".img")
        shell("truncate", f"--size={size}", self._image)
        shell("mkfs.ext4", "-q", "-m0", self._image)
        self._mount()

    def fill(self):
        # An interrupted check unmounts the disk first, and would then fill the machine's own.
        if os.path.ismount(self.root):
            super().fill()

    def fill_until(self, free_bytes):
        with open(self.root / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, max(1, shutil.disk_usage(self.root).free - free_bytes))
        self._sync()

    def freeze(self):
        shell("fsfreeze", "--freeze", self.root)

    def thaw(self):
        shell("fsfreeze", "--unfreeze", self.root)

    def cut_power(self):
        """Drops all that was not synced."""
        descriptor = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)

    def restore_power(self):
        # A process that is ending loses its command line before it closes its files.
        def unmount():
            return subprocess.run(["umount", self.root], capture_output=True).returncode == 0

        if not wait_until(unmount, SECONDS_TO_LET_GO):
            raise OSError(f"a process of the killed node still uses {self.root}")
        self._mount()

    def discard(self):
        shell("umount", "--lazy", self.root)
        self._image.unlink()

    def _mount(self):
        shell("mount", "-o", "loop,commit=300,noauto_da_alloc", self._image, self.root)
