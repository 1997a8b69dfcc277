/**
 * What every call shares: its route, parameters, deadlines and response, and the threads that
 * callers take turns on.
 */
package dev.tern.input.http;
