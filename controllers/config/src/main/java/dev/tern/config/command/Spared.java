package dev.tern.config.command;

/**
 * Which running guests a change may not cut off.
 *
 * @param onlyEnabled see {@link Command.Sparing#onlyEnabled}
 * @param blindly see {@link Command.Sparing#BLIND_TYPE}
 */
public record Spared(boolean onlyEnabled, boolean blindly) {}
