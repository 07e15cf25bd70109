package tessera.core.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.protocol.Failure;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * A node's own log, which its process writes and operators read through the cluster. An entry is
 * {@code TIME LEVEL SOURCE: MESSAGE}, and goes on until the next line that begins with a time.
 */
public final class LogFile {
  /** In the state directory: the newer file ends in {@code .0}, and the older in {@code .1}. */
  public static final String NAME = "tessera.log";

  /** The source of what a job's processes print. Each such entry begins with the job's name. */
  public static final String PRINTED = "printed";

  private static final int MAX_READ_BYTES = 4 << 20;
  private static final int MAX_SENT_CHARACTERS = 1 << 20;
  private static final Pattern ENTRY = Pattern.compile("(?m)^(?=\\d{4}-\\d\\d-\\d\\dT)");
  private static final Pattern HEAD = Pattern.compile("\\S+ \\S+ (\\S+): (?:(\\S+): )?");

  private final FileStore files;
  private final String location;
  private final Scope scope;

  public LogFile(Environment environment, String stateDirectory) {
    files = environment.files();
    location = stateDirectory + "/" + NAME;
    scope = new Scope(environment.scheduler(), _ -> {});
  }

  /** Reads on a task, and answers on the event loop. */
  public void answer(Request.Log request, Consumer<Reply> client) {
    scope.start("log", () -> scope.post(client, read(request)));
  }

  private Reply read(Request.Log request) {
    try {
      byte[] newer = tail(location + ".0", MAX_READ_BYTES);
      byte[] older = tail(location + ".1", MAX_READ_BYTES - newer.length);
      String text =
          new String(older, StandardCharsets.UTF_8) + new String(newer, StandardCharsets.UTF_8);
      return new Reply.Logged(select(text, request.job(), request.entries()));
    } catch (IOException e) {
      return new Reply.Refused(Failure.of(e));
    }
  }

  private byte[] tail(String file, int mostBytes) throws IOException {
    long size = files.describe(file).map(FileStore.Entry::bytes).orElse(0L);
    int length = (int) Math.min(size, mostBytes);
    return length == 0 ? new byte[0] : files.read(file, size - length, length);
  }

  /** The last entries about a job, or about anything if it is empty. */
  static List<String> select(String text, String job, int most) {
    Deque<String> kept = new ArrayDeque<>();
    long characters = 0;

    for (String entry : ENTRY.split(text, -1)) {
      Matcher head = HEAD.matcher(entry);
      if (!ENTRY.matcher(entry).lookingAt() || !head.lookingAt()) {
        continue;
      }
      if (job.isEmpty() || job.equals(head.group(2))) {
        kept.add(entry.stripTrailing());
        characters += kept.getLast().length();
      }
      while (!kept.isEmpty() && (kept.size() > most || characters > MAX_SENT_CHARACTERS)) {
        characters -= kept.remove().length();
      }
    }
    return List.copyOf(kept);
  }
}
