package tessera.cli.command;

import picocli.CommandLine.Option;
import tessera.client.ProtocolClient;

/** The {@code --any-owner} option, of the commands that cancel, drop or replace something. */
public final class AnyOwnerOption {
  @Option(
      names = "--any-owner",
      description = "Also cancels, drops or replaces what other credentials own.")
  boolean given;

  public ProtocolClient applyTo(ProtocolClient client) {
    return given ? client.anyOwner() : client;
  }
}
