"""Records what a reader could have seen in an output directory, from before a job until after it."""

import ctypes
import os
import select
import struct
import threading

from .files import Directory
from .record import in_background, now

MODIFY, MOVED_FROM, MOVED_TO, CREATE, DELETE = 0x2, 0x40, 0x80, 0x100, 0x200


def is_visible(name):
    return name == "_SUCCESS" or not name.startswith(("_", "."))


class Listings:
    """A local directory's every state, told by the kernel. Other stores are listed over and over.

    A listing maps each name to something that changes with its content. What _SUCCESS holds is
    no part of any promise.
    """

    def __init__(self, recorder, files, name):
        self.changed = threading.Event()
        self._recorder = recorder
        self._files = files
        self._name = name
        self._start = now()
        self._over = threading.Event()
        if isinstance(files, Directory):
            os.makedirs(files.location(name), exist_ok=True)
            self._listings = [{each: 0 for each in files.names(name) if is_visible(each)}]
            self._thread = in_background(recorder, self._listen, _watch(files.location(name)))
        else:
            self._listings = [self._list()]
            self._thread = in_background(recorder, self._poll)

    def abandon(self):
        self._over.set()
        self._thread.join()

    def close(self):
        if self._over.is_set():
            return
        self.abandon()
        there = set(filter(is_visible, self._files.names(self._name)))
        self._recorder.claim("check", there == self._listings[-1].keys(), "no change was missed")
        self._recorder.add("listings", self._start, job=self._name, listings=self._listings)

    def _add(self, listing):
        if listing != self._listings[-1]:
            self._listings.append(listing)
            self.changed.set()

    def _list(self):
        sizes = self._files.sizes(self._name).items()
        return {name: 0 if name == "_SUCCESS" else size for name, size in sizes if is_visible(name)}

    def _poll(self):
        while not self._over.wait(0.005):
            self._add(self._list())
        self._add(self._list())

    def _listen(self, descriptor):
        while (ready := select.select([descriptor], [], [], 0.1)[0]) or not self._over.is_set():
            for mask, name in _changes(os.read(descriptor, 1 << 16) if ready else b""):
                if name and is_visible(name):
                    listing = dict(self._listings[-1])
                    if mask & (MOVED_FROM | DELETE):
                        listing.pop(name, None)
                    else:
                        listing[name] = 0 if name == "_SUCCESS" else len(self._listings)
                    self._add(listing)
        os.close(descriptor)


def _watch(path):
    library = ctypes.CDLL(None)
    descriptor = library.inotify_init()
    mask = MODIFY | MOVED_FROM | MOVED_TO | CREATE | DELETE
    if library.inotify_add_watch(descriptor, path.encode(), mask) < 0:
        raise OSError(f"cannot watch {path}")
    return descriptor


def _changes(buffer):
    while buffer:
        _, mask, _, length = struct.unpack_from("iIII", buffer)
        yield mask, buffer[16 : 16 + length].rstrip(b"\0").decode()
        buffer = buffer[16 + length :]
