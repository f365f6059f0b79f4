// Keeps the message of an error that nothing catches out of the node's log, since it may quote a message or a state.

/** Replaces Node.js's own report, which also covers a rejection. A listener that the program has added stays. */
export function withholdMessages(): void {
  if (process.listenerCount("uncaughtException") > 0) return;
  process.on("uncaughtException", (error: unknown) => {
    const [name, frames] = error instanceof Error ? [error.constructor.name, framesOf(error)] : [typeof error, ""];
    console.error(`keelhaul: this worker ends by an uncaught ${name}, whose message is not logged\n${frames}`);
    process.exit(1);
  });
}

/** A stack begins with the message, whose own lines may look like frames. */
export function framesOf(error: Error): string {
  const [message, stack] = [String(error.message), String(error.stack)];
  const lines = stack.slice(stack.indexOf(message) + message.length).split("\n");
  return lines.filter((line) => line.startsWith("    at ")).join("\n");
}
