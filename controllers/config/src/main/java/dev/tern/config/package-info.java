/**
 * The replicated state machine: validates changes and allocates addresses and keys. Start at the
 * first class of each job:
 *
 * <ul>
 *   <li>Declaring kinds: {@link Schema} and its subclasses, {@link FieldSet}, {@link Unique}.
 *   <li>Reading requests: {@link OperationParser}, {@link Literals}.
 *   <li>Applying the log: {@link ConfigMachine}, {@link Command}, {@link Transaction}.
 *   <li>Giving out numbers: {@link Numbers}, {@link PortAllocator}, {@link Seating}.
 *   <li>Keeping the state: {@link State}, {@link Store}, {@link Holdings}, {@link Answers}, {@link
 *       Image}.
 *   <li>Hiding cache misses: {@link LookAhead}, {@link SharedTable}.
 *   <li>Serving other threads: {@link Catalog}, {@link DryRun}.
 *   <li>Limiting and measuring work: {@link SizeCheck}, {@link Cost}, {@link Spending}.
 * </ul>
 */
package dev.tern.config;
