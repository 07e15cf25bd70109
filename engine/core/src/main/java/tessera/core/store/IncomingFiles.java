package tessera.core.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.protocol.Reply;
import tessera.protocol.Request.AppendRange;
import tessera.protocol.SavedFileName;

/**
 * Writes the files of jobs that do not run on this worker, and have no working disk of their own.
 * Requests may come twice, or late. So bytes are only ever added at a file's end, and a writer's
 * earlier files are never touched again. Runs on the event loop.
 */
final class IncomingFiles {
  private record Source(long dataset, int writer) {}

  private final Scope scope;
  private final LongFunction<DatasetDirectory> directories;
  private final Map<Source, Incoming> bySource = new LinkedHashMap<>();

  IncomingFiles(Scope scope, LongFunction<DatasetDirectory> directories) {
    this.scope = scope;
    this.directories = directories;
  }

  void append(AppendRange append, Consumer<Reply> answer) {
    Incoming incoming =
        bySource.computeIfAbsent(
            new Source(append.dataset(), append.file().writer()),
            _ -> new Incoming(directories.apply(append.dataset()), append.file()));
    incoming.tasks.add(_ -> scope.post(answer, incoming.answer(append)));
  }

  /** Forgets the datasets that nothing will use again. */
  void forget(LongPredicate isGone) {
    for (Source source : List.copyOf(bySource.keySet())) {
      Incoming incoming = isGone.test(source.dataset) ? bySource.remove(source) : null;
      if (incoming != null) {
        incoming.tasks.add(_ -> incoming.abandon());
      }
    }
  }

  /** One writer's latest file. Only its own queue touches it. */
  private final class Incoming {
    final TaskQueue tasks = new TaskQueue(scope, "incoming", 1);
    private final DatasetDirectory directory;
    private SavedFileName name;
    private FileStore.@Nullable Writer file;
    private long length;
    private boolean durable;

    Incoming(DatasetDirectory directory, SavedFileName name) {
      this.directory = directory;
      this.name = name;
    }

    Reply answer(AppendRange append) {
      if (append.file().checkpoint() > name.checkpoint()) {
        abandon();
        name = append.file();
        durable = false;
      }
      if (!append.file().equals(name) || append.offset() > length) {
        return Reply.error("it has given up " + append.file().fileName());
      }
      try {
        if (!durable && append.offset() == length) {
          write(append);
        }
        return new Reply.Accepted();
      } catch (IOException | UncheckedIOException e) {
        abandon();
        return Reply.error(e.toString());
      }
    }

    private void write(AppendRange append) throws IOException {
      if (file == null) {
        directory.files().makeDirectory(directory.location());
        file = directory.files().create(directory.locationOf(name));
      }
      file.write(append.bytes(), 0, append.bytes().length);
      length += append.bytes().length;
      if (append.last()) {
        file.commit();
        file = null;
        durable = true;
      }
    }

    void abandon() {
      length = 0;
      try (FileStore.Writer unfinished = file) {
        file = null;
        if (unfinished != null) {
          directory.files().delete(directory.locationOf(name));
        }
      } catch (IOException | UncheckedIOException _) {
        // No manifest names it, so a sweep will remove it.
      }
    }
  }
}
