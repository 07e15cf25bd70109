package tessera.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;
import tessera.api.BadInputException;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Exit;
import tessera.client.RequestException;
import tessera.net.cluster.Credentials;
import tessera.protocol.Failure;
import tessera.server.Warmup;

/** The entry point of every command. It turns each failure into one message and an exit status. */
public final class Main {
  /** These open no connection, and so need no native library. */
  private static final Set<String> OFFLINE = Set.of("generate", "new", "completion");

  /** What Java puts in an argument for bytes that it cannot decode. */
  private static final char REPLACEMENT = 0xFFFD;

  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length == 0) {
      TesseraCommand.parserFor("").usage(System.err);
      System.exit(Exit.BAD_INPUT);
    }
    System.exit(execute(arguments[0].equals("help") ? askingForHelp(arguments) : arguments));
  }

  /** Turns {@code help run} into {@code run --help}. */
  private static String[] askingForHelp(String[] arguments) {
    return Stream.concat(Stream.of(arguments).skip(1), Stream.of("--help")).toArray(String[]::new);
  }

  private static int execute(String[] arguments) {
    for (String argument : arguments) {
      // Different ids, keys or file names would otherwise be taken for the same one.
      if (argument.indexOf(REPLACEMENT) >= 0) {
        return say(
            Exit.BAD_INPUT,
            "the argument \"%s\" is not valid %s, the encoding of this locale"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
    String command = arguments[0];
    if (!command.startsWith("-") && !OFFLINE.contains(command)) {
      Warmup.begin();
    }
    if (command.equals("run") && !List.of(arguments).contains("--cluster")) {
      Thread.ofPlatform().daemon().name("warm-keys").start(Credentials::warm);
    }
    CommandLine parser = TesseraCommand.parserFor(command);
    int status =
        parser
            .setParameterExceptionHandler((e, _) -> explainUsage(e))
            .setExecutionStrategy(Main::runOrHelp)
            .setExecutionExceptionHandler((e, _, _) -> explain(e))
            .execute(keepingValues(parser, arguments));
    // A PrintStream keeps its failures to itself.
    return status == Exit.SUCCESS && System.out.checkError()
        ? say(Exit.FAILURE, "cannot write to standard output")
        : status;
  }

  /** Exit status 0 must never pass the help off as the answer for a key or value. */
  private static int runOrHelp(ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    if (!command.isUsageHelpRequested() || !helpMayBeAValue(command)) {
      return new CommandLine.RunLast().execute(parsed);
    }
    command.usage(System.err);
    return say(
        Exit.BAD_INPUT,
        "-h or --help stands where a value could. To give it as one, write --OPTION=VALUE, or put -- before it");
  }

  /** Whether help was asked for amid the command's parameters, or right after a job's option. */
  private static boolean helpMayBeAValue(CommandLine command) {
    ParseResult parsed = command.getParseResult();
    if (command.isUnmatchedOptionsArePositionalParams()) {
      List<String> words = parsed.originalArgs();
      int help = words.indexOf("--help");
      return help > 0 && isJobsOption(command, words.get(help - 1));
    }
    return !parsed.matchedPositionals().isEmpty()
        && !parsed
            .matchedPositionals()
            .containsAll(command.getCommandSpec().positionalParameters());
  }

  private static boolean isJobsOption(CommandLine command, String word) {
    return word.matches("--[^=]+") && command.getCommandSpec().findOption(word) == null;
  }

  /** Joins a word that starts with -h to a job's option before it, whose value it is. */
  static String[] keepingValues(CommandLine parser, String[] arguments) {
    CommandLine command = parser.getSubcommands().get(arguments[0]);
    if (command == null || !command.isUnmatchedOptionsArePositionalParams()) {
      return arguments;
    }
    List<String> words = new ArrayList<>();
    for (String word : arguments) {
      if (word.startsWith("-h") && isJobsOption(command, words.getLast())) {
        words.add(words.removeLast() + "=" + word);
      } else {
        words.add(word);
      }
    }
    return words.toArray(String[]::new);
  }

  private static int explainUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    String advice =
        e instanceof UnmatchedArgumentException unmatched && !unmatched.getSuggestions().isEmpty()
            ? "did you mean " + unmatched.getSuggestions().getFirst() + "?"
            : "see \"" + command.getCommandSpec().qualifiedName() + " --help\"";
    return say(Exit.BAD_INPUT, e.getMessage() + "; " + advice);
  }

  private static int explain(Throwable thrown) {
    String message = String.valueOf(thrown.getMessage());
    return switch (thrown) {
      case BadInputException _ -> say(Exit.BAD_INPUT, message);
      case CommandFailure failure -> say(failure.status, message);
      case RequestException e when e.reason() == RequestException.Reason.BAD_REQUEST ->
          say(Exit.BAD_INPUT, message);
      // A mistyped bucket.
      case FileSystemException e when e.getCause() instanceof NoSuchFileException ->
          say(Exit.BAD_INPUT, message);
      case FileSystemException _ ->
          say(Exit.FAILURE, message + " (" + thrown.getClass().getSimpleName() + ")");
      case RequestException _, IOException _, Failure.Expected _ -> say(Exit.FAILURE, message);
      case UncheckedIOException _, CompletionException _ when thrown.getCause() != null ->
          explain(thrown.getCause());
      default -> {
        thrown.printStackTrace(System.err);
        yield Exit.FAILURE;
      }
    };
  }

  private static int say(int status, String message) {
    System.err.println("tessera: " + message);
    return status;
  }
}
