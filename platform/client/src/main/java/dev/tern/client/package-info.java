/** An API client that fails over between input controllers. */
package dev.tern.client;
