# URLs as ids

Measurements follow.
