package tessera.core.stage;

import tessera.core.input.LocalFile;

/**
 * Some checksummed bytes of a {@link Result}, with what is needed to find them.
 *
 * @param task the task whose result it is in
 * @param first the lowest of its keys, as an unsigned number
 * @param last the highest
 * @param tag the task's own
 * @param bytes are never to be freed by a reader
 */
public record Block(
    int task, int section, long first, long last, long tag, LocalFile.Block<byte[]> bytes) {}
