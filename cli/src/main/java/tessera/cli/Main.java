package tessera.cli;

/** The entry point of every command. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.err.println("tessera: no commands yet");
    System.exit(2);
  }
}
