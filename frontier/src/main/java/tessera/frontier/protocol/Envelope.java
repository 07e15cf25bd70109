package tessera.frontier.protocol;

import java.io.UncheckedIOException;
import java.util.Optional;
import tessera.api.Codec;

/**
 * A command for one partition. It stays encoded, so that the leader routes it without reading it.
 *
 * @param partitions how many the sender takes the job to have; if it is wrong, the command is not
 *     run and the answer is {@link Answer.Resized}
 */
public record Envelope(int partition, int partitions, byte[] command) {
  public static final Codec<Envelope> CODEC = Codec.ofRecord(Envelope.class);
  private static final Codec<Command> COMMAND = Codec.ofRecord(Command.class);

  public static Envelope of(int partition, int partitions, Command command) {
    return new Envelope(partition, partitions, COMMAND.encode(command));
  }

  /** The command, or empty if these bytes are not one. */
  public Optional<Command> open() {
    try {
      return Optional.of(COMMAND.decode(command));
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }
}
