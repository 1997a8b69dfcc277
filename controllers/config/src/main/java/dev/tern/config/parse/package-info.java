/**
 * Turns request bodies into operations, and checks all that needs no state. Start at {@link
 * OperationParser}.
 */
package dev.tern.config.parse;
