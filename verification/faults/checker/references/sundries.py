"""The lines of jobs/Sundries.java, by the Javadoc. Change the two together."""

from collections import Counter, defaultdict

from .words import mix

ACTORS, CELLS, BUILDS, SPINS = 1500, 64, 4, 25
WORD = 2**64


def _signed(value, bits):
    return (value + 2 ** (bits - 1)) % 2**bits - 2 ** (bits - 1)


def _mix(value):
    return mix(value % WORD)


def lines():
    """Each line's first field, with a list of its second."""
    states = [actor + 1 for actor in range(ACTORS)]
    log, sums, counts, written = defaultdict(list), Counter(), Counter(), {}
    salt = time = 0

    def write(number):
        written.update({number * ACTORS + a: [_signed(s, 64)] for a, s in enumerate(states)})

    for build in range(BUILDS):
        states = levels = [_mix(state + salt) for state in states]
        post, peaks, began = {}, {}, time
        while time == began or (time % SPINS and (build != 1 or time - began < SPINS // 2)):
            time += 1
            peers, values = [level % ACTORS for level in levels], []
            for actor, peer in enumerate(peers):
                cell = peer % CELLS
                value = _mix(levels[actor] + time) + levels[peer] + _signed(sums[cell], 32)
                value = _mix(value + 3 * counts[cell] + peaks.get(cell, -1))
                for first, second in sorted(post.get(actor, [])):
                    value = (_mix(value + first) + second) % WORD
                values.append(value)
            levels, post, peaks = list(values), defaultdict(list), {}
            for state, peer, value in zip(states, peers, values):
                for target in state % ACTORS, state >> 61:
                    post[target].append(((value << 62) % WORD, value))
                levels[peer] = (levels[peer] + time) % WORD
                log[peer] += [value << 4] * (value >> 60 == 0)
                sums[cell := peer % CELLS] += value
                counts[cell] += 1
                peaks[cell] = max(peaks.get(cell, -1), value >> 44)
        for actor, level in enumerate(levels):
            digest = 0
            for entry in sorted(log[actor]):
                digest = _mix(digest + entry)
            states[actor] += level + digest
        if build == 1:
            log.clear()
        write(build)
        salt = (time - began + sum(map(_mix, states))) % WORD
    write(BUILDS + (salt >> 40))
    return written
