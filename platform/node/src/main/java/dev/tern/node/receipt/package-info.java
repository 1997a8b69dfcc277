/**
 * Receipts for saved changes, which input controllers leave with the layers below, so that those
 * can prove a log to be behind. See {@code journal/receipts.md}.
 */
package dev.tern.node.receipt;
