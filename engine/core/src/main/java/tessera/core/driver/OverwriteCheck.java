package tessera.core.driver;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Output;
import tessera.core.job.Declarations;
import tessera.core.job.Glob;
import tessera.core.listing.Lister;
import tessera.core.listing.TablePins;
import tessera.core.output.OutputDirectory;
import tessera.core.spi.FileStore;

/** Refuses a job whose output would replace some of its input. Methods block. */
final class OverwriteCheck {
  private OverwriteCheck() {}

  static void checkInput(Input<?> input, String location, Optional<Output> output, FileStore files)
      throws IOException {
    if (location.startsWith("generated:")) {
      return;
    }
    List<String> read =
        whatIsRead(input, location, files).stream().map(FileStore.Entry::location).toList();
    if (output.isPresent()
        && !input.mayBeOutput()
        && files.anyLiesIn(read, output.get().location())) {
      throw wouldBeReplaced(location);
    }
  }

  /**
   * A table's log may name files anywhere, so its location does not say what is read. The log is
   * read only if the job has something to replace.
   *
   * @return the tables' files that are named like one in the output, and may yet be it
   */
  static List<String> checkTables(Declarations job, FileStore files) throws IOException {
    Output output = job.declaredOutput().orElseThrow();
    Set<String> replaced = new HashSet<>();
    if (output.overwrite()
        && files.describe(output.location()).filter(FileStore.Entry::directory).isPresent()) {
      files.list(output.location()).forEach(old -> replaced.add(old.name()));
    }
    if (replaced.isEmpty()) {
      return List.of();
    }
    TablePins tables = TablePins.installed();
    List<String> namesakes = new ArrayList<>();
    for (Input<?> input : job.allInputs()) {
      for (Lister.Source source : Lister.Source.of(input)) {
        List<String> read =
            files
                .askEach(
                    Glob.expand(files, source.location()), match -> filesOf(match, tables, files))
                .stream()
                .flatMap(List::stream)
                .toList();
        // A table may have a million files, and only these few are worth a closer look.
        List<String> alike = new ArrayList<>();
        for (String file : read) {
          if (replaced.contains(nameOf(file)) || replaced.contains(nameOf(targetOf(file, files)))) {
            alike.add(file);
          }
        }
        if (files.anyLiesIn(alike, output.location())) {
          throw wouldBeReplaced("a file of the table " + source.location());
        }
        namesakes.addAll(alike);
      }
    }
    return namesakes;
  }

  private static String targetOf(String file, FileStore files) throws IOException {
    try {
      return file.startsWith("/") ? files.resolveLinks(file) : file;
    } catch (FileSystemException _) {
      // The job's condition may rule out a partition that it has no right to read.
      return file;
    }
  }

  private static String nameOf(String file) {
    return file.substring(file.lastIndexOf('/') + 1);
  }

  private static List<String> filesOf(FileStore.Entry input, TablePins tables, FileStore files)
      throws IOException {
    if (input.directory()) {
      input.requireReadable();
    }
    for (int attempt = 1; ; attempt++) {
      try {
        return tables.filesOf(files, input);
      } catch (BadInputException e) {
        if (attempt == TablePins.ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** The files that are read at a location, and the directories that are searched for more. */
  private static List<FileStore.Entry> whatIsRead(Input<?> input, String location, FileStore files)
      throws IOException {
    List<FileStore.Entry> matches = Glob.expand(files, location);
    String first = matches.getFirst().location();
    if (matches.size() == 1
        && matches.getFirst().directory()
        && input.manifestName().isPresent()
        && exists(files, first.replaceFirst("/$", "") + "/" + input.manifestName().get())) {
      return files.list(first).stream().filter(entry -> !entry.directory()).toList();
    }
    return matches;
  }

  /**
   * One directory can have names that no store connects, through two connectors or a mount table.
   * The job's claim has a unique name, so if that is seen among the input, they are one.
   *
   * @param namesakes from {@link #checkTables}
   */
  static void refuseAliasedInput(Declarations job, List<String> namesakes, OutputDirectory output)
      throws IOException {
    FileStore files = output.files();
    Set<String> probed = new HashSet<>();
    for (Input<?> input : job.allInputs()) {
      for (String location : input.locations()) {
        if (input.mayBeOutput()
            || location.startsWith("generated:")
            || haveOneName(location, output.location())) {
          continue;
        }
        for (FileStore.Entry read : whatIsRead(input, location, files)) {
          refuseIfClaimIsSeen(read, location, output, probed);
        }
      }
    }
    for (String file : namesakes) {
      if (!haveOneName(file, output.location())) {
        refuseIfClaimIsSeen(new FileStore.Entry(file, false, 0, ""), file, output, probed);
      }
    }
  }

  private static void refuseIfClaimIsSeen(
      FileStore.Entry read, String input, OutputDirectory output, Set<String> probed)
      throws IOException {
    for (String place : placesOfClaim(read, output.staging())) {
      if (probed.add(place) && exists(output.files(), place)) {
        output.files().delete(output.staging());
        throw wouldBeReplaced(input);
      }
    }
  }

  /**
   * Whether both are in one bucket or HDFS, named alike, where {@link FileStore#liesIn} is exact.
   */
  private static boolean haveOneName(String input, String output) {
    Matcher store = Pattern.compile("(s3a?|hdfs)://[^/]*/").matcher(output);
    return store.lookingAt() && input.startsWith(store.group());
  }

  /** Where the staging directory would be if the output held this input, or lay below it. */
  private static List<String> placesOfClaim(FileStore.Entry input, String staging) {
    List<String> names = List.of(staging.split("/+", -1)).reversed();
    String below = "/" + names.getFirst();
    if (!input.directory()) {
      return List.of(input.location().replaceFirst("/[^/]*$", "") + below);
    }
    String directory = input.location().replaceFirst("/$", "");
    List<String> places = new ArrayList<>(List.of(directory + below));
    for (String name : names.subList(1, names.size() - 1)) {
      // Hadoop takes no path with the colon of a host and port in it.
      if (Glob.isHidden(name) || name.contains(":")) {
        break;
      }
      below = "/" + name + below;
      places.add(directory + below);
    }
    return places;
  }

  private static boolean exists(FileStore files, String location) throws IOException {
    try {
      return files.describe(location).isPresent();
    } catch (IOException e) {
      if (Admission.isWrongLocation(e)) {
        return false;
      }
      throw e;
    }
  }

  private static BadInputException wouldBeReplaced(String input) {
    return new BadInputException(
        input
            + " lies in the output directory or holds it, so input would be replaced; choose another --output");
  }
}
