package tessera.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import tessera.cli.command.Action;

/** {@code tessera completion}. */
@Command(
    name = "completion",
    description = "Prints a script that completes commands and options in bash and zsh.",
    footer = {"%nExample:", "  source <(tessera completion)"})
final class CompletionCommand implements Action {
  @Override
  public void perform() {
    System.out.print(AutoComplete.bash("tessera", TesseraCommand.parserFor("")));
  }
}
