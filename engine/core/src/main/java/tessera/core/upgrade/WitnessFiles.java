package tessera.core.upgrade;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.core.jar.JarDirectory;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.core.upgrade.CopyPart.Name;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * What a worker kept as a witness under format 8: copies of the metadata store, and jars. A leader
 * reads them in {@link WitnessRecords} and {@link WitnessJars}. Runs on the event loop.
 */
public record WitnessFiles(Environment environment, String stateDirectory) {
  private static final String COPIES = "/metadata-copy";
  private static final int MOST_PART_BYTES = 1 << 20;

  public void answer(Request.OfWitness request, Consumer<Reply> leader) {
    answerOnATask(leader, () -> attempt(request));
  }

  public void answer(Request.ReadJar read, Consumer<Reply> leader) {
    answerOnATask(leader, () -> new JarDirectory(environment.files(), stateDirectory).answer(read));
  }

  private interface Answer {
    Reply get() throws IOException;
  }

  private void answerOnATask(Consumer<Reply> leader, Answer answer) {
    Scope scope =
        new Scope(environment.scheduler(), failure -> leader.accept(new Reply.Refused(failure)));
    scope.start("witness-files", () -> scope.post(leader, answer.get()));
  }

  private Reply attempt(Request.OfWitness request) throws IOException {
    FileStore files = environment.files();
    String copies = stateDirectory + COPIES;
    Map<String, byte[]> found = new TreeMap<>();
    switch (request) {
      case Request.ListCopyParts _ ->
          files.list(copies).forEach(file -> found.put(file.name(), new byte[0]));
      case Request.ReadCopyPart(String name) -> {
        try {
          String location = copies + "/" + Name.parse(name).orElseThrow();
          found.put(name, files.read(location, 0, MOST_PART_BYTES));
        } catch (NoSuchFileException _) {
          // The leader takes the copy to end before this part.
        }
      }
      case Request.DeleteWitnessFiles _ -> {
        for (String directory : List.of(copies, stateDirectory + "/jars")) {
          for (FileStore.Entry file : files.list(directory)) {
            files.delete(file.location());
          }
        }
      }
    }
    return new Reply.Files(found);
  }
}
