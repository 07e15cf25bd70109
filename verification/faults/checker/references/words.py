"""Java's 64-bit arithmetic."""

WORD = (1 << 64) - 1


def mix(z):
    z &= WORD
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & WORD
    z = (z ^ z >> 27) * 0x94D049BB133111EB & WORD
    return z ^ z >> 31


def signed(word):
    return (word + (1 << 63) & WORD) - (1 << 63)
