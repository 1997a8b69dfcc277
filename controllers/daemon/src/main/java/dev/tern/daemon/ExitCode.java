package dev.tern.daemon;

/** The exit codes of every command, besides 0 for success. */
public final class ExitCode {
  /** The request was refused, a check failed, or the command could not do its work. */
  public static final int FAILED = 1;

  /** The command line, or a file that it names, is not valid. */
  public static final int USAGE = 2;

  /** No input controller could serve the request, and nothing was applied. */
  public static final int UNAVAILABLE = 3;

  /** The change may or may not have been applied. */
  public static final int OUTCOME_UNKNOWN = 4;

  /** The change is saved, but the wait for its switches ran out. */
  public static final int NOT_INSTALLED = 5;

  private ExitCode() {}
}
