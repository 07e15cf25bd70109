import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import tessera.core.backup.BackupClient;

/** The same for format 8, whose simulator can do more. */
final class MakeLaterBackups extends MakeBackups {
  /** Takes the archive to write, and perhaps an older one whose jobs are to be run. */
  public static void main(String[] arguments) throws IOException {
    MakeLaterBackups maker = new MakeLaterBackups();
    if (arguments.length > 1) {
      maker.carryOn(Path.of(arguments[1]));
    } else {
      maker.beginJobs();
      maker.beginJobOnManyFiles();
    }
    maker.write(Path.of(arguments[0]));
  }

  /** Long versions stand in for more files than could be digested. */
  private void beginJobOnManyFiles() {
    world.shared().lengthenVersions(40_000);
    for (int file = 0; file < 850; file++) {
      world.shared().put(INPUT + "/many/" + file, (file + " 2\n").getBytes(UTF_8));
    }
    begin("many-files", words("--input input/many"));
  }

  private void carryOn(Path older) throws IOException {
    Set<String> names = new TreeSet<>();
    try (var zip = new ZipInputStream(Files.newInputStream(older))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String file = "/" + entry.getName();
        if (file.contains("/backups/")) {
          names.add(file.split("/", -1)[3]);
        }
        if (!inputs.contains(file)) {
          world.shared().put(file.replace("/backups/", "/older/"), zip.readAllBytes());
        }
      }
    }
    var settings = new BackupClient.JobSettings(1, "", Optional.empty(), Optional.empty(), "", Optional.empty());
    for (String name : names) {
      BackupClient backup = clientFor("/older/" + name);
      run(() -> backup.restoreJob(~name.hashCode(), name, backup.directory().verify(), settings));
      backUp(name);
    }
  }
}
